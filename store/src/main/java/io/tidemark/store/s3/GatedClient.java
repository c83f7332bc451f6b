package io.tidemark.store.s3;

import io.tidemark.core.Errand;
import io.tidemark.core.Scheduler;
import io.tidemark.core.Urgency;
import io.tidemark.store.gate.Gate;
import io.tidemark.store.gate.Gates;
import io.tidemark.store.gate.Prefix;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.regex.Pattern;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.SdkPlugin;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.http.HttpStatusCode;
import software.amazon.awssdk.retries.api.AcquireInitialTokenRequest;
import software.amazon.awssdk.retries.api.BackoffStrategy;
import software.amazon.awssdk.retries.api.RefreshRetryTokenRequest;
import software.amazon.awssdk.retries.api.RefreshRetryTokenResponse;
import software.amazon.awssdk.retries.api.RetryStrategy;
import software.amazon.awssdk.retries.api.RetryToken;
import software.amazon.awssdk.retries.api.TokenAcquisitionFailedException;
import software.amazon.awssdk.services.s3.DelegatingS3Client;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Request;

/**
 * The only place where a request to a bucket is repeated. Each attempt passes the endpoint's {@link Gate}, and holds no place while it
 * pauses. The SDK says what may be repeated and after how long, but its own loop is off, since no gate fits inside that.
 */
final class GatedClient extends DelegatingS3Client {
    /** Marks a request that must not be repeated. */
    static final SdkPlugin ONE_TRY = client -> {};

    private static final int MAX_ATTEMPTS = 6;
    private static final int CONDITIONAL_REQUEST_CONFLICT = 409;
    private static final RetryStrategy RETRIES = AwsRetryStrategy.standardRetryStrategy().toBuilder()
            .maxAttempts(MAX_ATTEMPTS)
            .circuitBreakerEnabled(false)
            .backoffStrategy(BackoffStrategy.exponentialDelay(Duration.ofMillis(25), Duration.ofSeconds(1)))
            .throttlingBackoffStrategy(BackoffStrategy.exponentialDelay(Duration.ofMillis(200), Duration.ofSeconds(4)))
            .retryOnException(failure -> failure instanceof S3Exception s3
                    && (s3.statusCode() == CONDITIONAL_REQUEST_CONFLICT || S3Errors.isKmsBusy(s3)))
            .build();

    /** At a store's limit those who come back sooner get the room, also from other nodes. */
    private static final BackoffStrategy OF_CALLERS =
            BackoffStrategy.exponentialDelay(Duration.ofMillis(25), Duration.ofMillis(400));

    private static final BackoffStrategy OF_BACKGROUND =
            BackoffStrategy.exponentialDelay(Duration.ofMillis(200), Duration.ofSeconds(4));

    private static final Duration LONGEST_QUEUE = Duration.ofSeconds(30);
    /** A limit for each second may let nothing through for most of one. */
    private static final Duration LONGEST_GAP = Duration.ofSeconds(3);

    /** Commits and leases wait for these, whoever asks. */
    private static final Pattern OF_THE_CLUSTER = Pattern.compile("(log|witness|catalog|nodes|layout|probe)/");

    private static final Pattern READING = Pattern.compile("Get|Head|List");

    /** Reading a reply may take a further request, which must not wait for the place that its thread holds. */
    private static final ThreadLocal<Boolean> HOLDS_A_PLACE = ThreadLocal.withInitial(() -> false);

    private final S3Client once;
    private final S3Address root;
    private final ServiceKind kind;
    private final Scheduler scheduler;
    private final AtomicLong answeredNanos;
    private final boolean patient;

    /** @param once makes one attempt of each request */
    GatedClient(S3Client once, S3Address root, ServiceKind kind, Scheduler scheduler) {
        this(once, root, kind, scheduler, new AtomicLong(scheduler.nanoTime() - LONGEST_GAP.toNanos()), false);
    }

    private GatedClient(
            S3Client once,
            S3Address root,
            ServiceKind kind,
            Scheduler scheduler,
            AtomicLong answeredNanos,
            boolean patient) {
        super(once);
        this.once = once;
        this.root = root;
        this.kind = kind;
        this.scheduler = scheduler;
        this.answeredNanos = answeredNanos;
        this.patient = patient;
    }

    /** For files that are taken in place. They have no second copy to turn to, so they wait even if they alone are refused. */
    GatedClient patient() {
        return new GatedClient(once, root, kind, scheduler, answeredNanos, true);
    }

    boolean hasSpareRoom(S3Address object) {
        return gate().hasSpareRoom(
                        prefixOf(object.bucket(), object.key(), false),
                        errandFor(object.key()).urgency());
    }

    boolean suffersFromBursts() {
        return gate().suffersFromBursts();
    }

    @Override
    protected <T extends S3Request, R> R invokeOperation(T request, Function<T, R> operation) {
        String key = request.getValueForField("Key", String.class)
                .or(() -> request.getValueForField("Prefix", String.class))
                .orElse("");
        Prefix prefix = prefixOf(
                request.getValueForField("Bucket", String.class).orElse(""),
                key,
                !READING.matcher(request.getClass().getSimpleName()).lookingAt());
        long bytes = request.getValueForField("ContentLength", Long.class).orElse(0L);
        Errand errand = errandFor(key);
        boolean repeats = request.overrideConfiguration()
                .filter(call -> call.plugins().contains(ONE_TRY))
                .isEmpty();
        long startNanos = scheduler.nanoTime();
        RetryToken token = RETRIES.acquireInitialToken(AcquireInitialTokenRequest.create("store"))
                .token();
        try (Gate.Request gated = gate().request(prefix, bytes, errand)) {
            for (int queued = 0; ; ) {
                try {
                    return attempt(gated, request, operation);
                } catch (SdkException failure) {
                    boolean refused = isRefusal(failure);
                    boolean crowded = refused && gated.refused();
                    // While others get through, that is a queue and no outage, so it uses up no attempt.
                    boolean inQueue = refused && hasAnsweredOfLate();
                    SdkException told = inQueue ? S3Errors.asThrottling((S3Exception) failure) : failure;
                    if (!repeats || (refused && errand.spare())) {
                        throw told;
                    }
                    if (inQueue
                            && (crowded || patient)
                            && scheduler.since(startNanos).compareTo(LONGEST_QUEUE) < 0) {
                        queued++;
                        scheduler.backOff((errand.urgency().isBackground() ? OF_BACKGROUND : OF_CALLERS)
                                .computeDelay(1 + queued));
                    } else {
                        token = pauseOrGiveUp(token, failure, told);
                    }
                }
            }
        }
    }

    private <T, R> R attempt(Gate.Request gated, T request, Function<T, R> operation) {
        boolean held = HOLDS_A_PLACE.get();
        try (Scheduler.Bound place = gated.enter()) {
            HOLDS_A_PLACE.set(true);
            R reply = operation.apply(request);
            noteAnswer(gated);
            // With many threads at a throttled store, one of them always stands in line.
            scheduler.deadline().renew();
            return reply;
        } catch (S3Exception reply) {
            if (reply.statusCode() < HttpStatusCode.INTERNAL_SERVER_ERROR && !isRefusal(reply)) {
                noteAnswer(gated);
            }
            throw reply;
        } finally {
            HOLDS_A_PLACE.set(held);
        }
    }

    private RetryToken pauseOrGiveUp(RetryToken token, SdkException failure, SdkException told) {
        RefreshRetryTokenResponse next;
        try {
            next = RETRIES.refreshRetryToken(RefreshRetryTokenRequest.builder()
                    .token(token)
                    .failure(failure)
                    .build());
        } catch (TokenAcquisitionFailedException spentOrFinal) {
            throw told;
        }
        scheduler.backOff(next.delay());
        return next.token();
    }

    private void noteAnswer(Gate.Request gated) {
        answeredNanos.set(scheduler.nanoTime());
        gated.answered();
    }

    private boolean hasAnsweredOfLate() {
        return scheduler.since(answeredNanos.get()).compareTo(LONGEST_GAP) < 0;
    }

    /** The reply to a HEAD has no error code, so the status must do. */
    private static boolean isRefusal(SdkException failure) {
        return failure instanceof S3Exception reply
                && (reply.statusCode() == HttpStatusCode.SERVICE_UNAVAILABLE || reply.isThrottlingException());
    }

    private Errand errandFor(String key) {
        Errand errand = Errand.current();
        boolean ofTheCluster = key.startsWith(root.key())
                && OF_THE_CLUSTER.matcher(key.substring(root.key().length())).lookingAt();
        return ofTheCluster || HOLDS_A_PLACE.get() ? new Errand(Urgency.COMMIT, () -> {}, errand.spare()) : errand;
    }

    private Prefix prefixOf(String bucket, String key, boolean writes) {
        return Prefix.of(Objects.toString(root.endpoint(), "") + "//" + bucket + "/" + key, writes);
    }

    private Gate gate() {
        return Gates.OF_PROCESS.of(kind.capabilities());
    }
}
