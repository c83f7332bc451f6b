-- The table of `interop/bench sql`: 32 days of ${day_files} files, each of 131,072 rows. The first ${wide_files} have 4 KB more in a row.
-- Postcodes follow Zipf 0.8 over 1.8 million, and EventTables.postcode spells them in the same way.
CREATE TABLE lake.db.events (
  shipment_id STRING NOT NULL, event_seq INT, postcode STRING, status STRING,
  event_time TIMESTAMP, depot_id INT, weight_grams INT, notes STRING)
PARTITIONED BY (days(event_time))
TBLPROPERTIES ('write.distribution-mode' = 'none');

CREATE TEMPORARY VIEW drawn AS
SELECT id, md5(concat(${seed}, '-', id)) AS hex, pmod(xxhash64(id, ${seed}), 1000000007) AS dice,
  pmod(CAST(1800000 * pow(pmod(xxhash64(${seed}, id), 1000000007) / 1000000007D, 5) AS BIGINT) * 2654435761, 452406240) AS code
FROM range(0, 131072L * 32 * ${day_files}, 1, 32 * ${day_files});

CREATE TEMPORARY VIEW narrow AS
SELECT id,
  concat_ws('-', substr(hex, 1, 8), substr(hex, 9, 4), substr(hex, 13, 4), substr(hex, 17, 4), substr(hex, 21)) AS shipment_id,
  CAST(dice % 6 AS INT) AS event_seq,
  IF(dice % 101 = 0, NULL, concat(chr(65 + code % 26), chr(65 + code DIV 26 % 26), 1 + code DIV 676 % 99, ' ',
    code DIV 66924 % 10, chr(65 + code DIV 669240 % 26), chr(65 + code DIV 17400240))) AS postcode,
  elt(CAST(1 + dice % 5 AS INT), 'created', 'collected', 'in_transit', 'out_for_delivery', 'delivered') AS status,
  timestamp_seconds(1798761600 + id * 86400 DIV (131072L * ${day_files})) AS event_time,
  CAST(dice % 401 AS INT) AS depot_id,
  CAST(dice % 30011 AS INT) AS weight_grams
FROM drawn;

INSERT INTO lake.db.events
SELECT shipment_id, event_seq, postcode, status, event_time, depot_id, weight_grams, NULL
FROM narrow WHERE id >= 131072L * ${wide_files};

INSERT INTO lake.db.events
SELECT shipment_id, event_seq, postcode, status, event_time, depot_id, weight_grams,
  array_join(transform(sequence(1, 64), part -> sha2(concat(shipment_id, part), 512)), '')
FROM narrow WHERE id < 131072L * ${wide_files};
