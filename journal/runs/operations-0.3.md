# Everyday operations, release 0.3

```sh
bin/tidemark bench operations --server-heap-mib 3000 --worker-heap-mib 3000 --dir /dev/shm
```

The method is that of [release 0.1's runs](operations-0.1.md), but other work kept 16 to 20 of the machine's 32 cores busy, so the two do not compare closely. A command that does next to nothing took a fifth longer.

One difference was too large for that: an import took 35 to 42 ms, against 4 to 9. It is a new table's first commit, so it must wake the table, and it then waited out a fixed pause of 25 ms before it tried again.
That pause now ends when the server has written its fence. These runs came after that.

| N = 1,000 | Java | HTTP | Command |
| --- | ---: | ---: | ---: |
| import | 12 (12–14) | 15 (13–18) | 659 (631–667) |
| write | 25 (23–29) | 23 (21–29) | 1,019 (1,012–1,127) |
| delete | 17 (15–17) | 15 (14–19) | 929 (878–1,002) |
| first lookup | 9 (7–9) | 9 (9–14) | 581 (568–617) |
| lookup | 6 (6–7) | 8 (8–10) | 598 (566–611) |
| scan | 18 (17–18) | 22 (17–23) | 574 (544–646) |
| verify | 15 (14–16) | 20 (17–20) | 632 (588–684) |
| compact | 104 (80–107) | 102 (81–121) | 724 (694–951) |

| N = 131,072 | Java | HTTP | Command |
| --- | ---: | ---: | ---: |
| import | 9 (9–14) | 14 (10–15) | 632 (574–667) |
| write | 184 (157–198) | 316 (291–441) | 1,721 (1,622–1,874) |
| delete | 19 (18–19) | 19 (17–23) | 1,148 (1,135–1,197) |
| first lookup | 11 (10–16) | 14 (14–14) | 584 (572–650) |
| lookup | 5 (5–5) | 5 (5–6) | 558 (550–801) |
| scan | 436 (376–472) | 246 (227–299) | 811 (673–1,100) |
| verify | 83 (69–94) | 90 (79–96) | 664 (640–933) |
| compact | 85 (73–93) | 82 (72–91) | 701 (661–881) |

| N = 1,310,720 | Java | HTTP | Command |
| --- | ---: | ---: | ---: |
| import | 13 (11–13) | 17 (13–19) | 728 (492–774) |
| write | 718 (494–972) | 2,714 (2,128–2,896) | 3,134 (2,465–3,283) |
| delete | 65 (64–85) | 52 (48–64) | 1,315 (1,201–1,620) |
| first lookup | 38 (37–45) | 39 (39–40) | 514 (446–583) |
| lookup | 5 (4–8) | 6 (5–6) | 509 (504–615) |
| scan | 3,882 (2,807–4,424) | 2,729 (2,206–3,263) | 1,846 (1,691–1,976) |
| verify | 289 (258–317) | 289 (230–316) | 741 (708–885) |
| compact | 171 (121–182) | 154 (152–172) | 624 (591–806) |
