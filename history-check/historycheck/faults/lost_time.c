/* Preloaded, it sets a process's wall and monotonic clocks back by the nanoseconds in the file $LOST_TIME_FILE. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

#define NANOS 1000000000LL

static const volatile int64_t *lost;

__attribute__((constructor)) static void map_file(void) {
    int file = open(getenv("LOST_TIME_FILE"), O_RDONLY);
    void *mapped = mmap(NULL, sizeof *lost, PROT_READ, MAP_SHARED, file, 0);
    if (mapped == MAP_FAILED) abort();
    lost = mapped;
    close(file);
}

static struct timespec moved(struct timespec time, int sign) {
    int64_t nanos = time.tv_nsec + (lost ? sign * *lost : 0);
    int64_t rest = (nanos % NANOS + NANOS) % NANOS;
    return (struct timespec){time.tv_sec + (nanos - rest) / NANOS, rest};
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    static int (*real)(clockid_t, struct timespec *);
    if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
    int failed = real(clock, time);
    if (!failed && (clock == CLOCK_REALTIME || clock == CLOCK_MONOTONIC)) *time = moved(*time, -1);
    return failed;
}

int pthread_cond_timedwait(pthread_cond_t *condition, pthread_mutex_t *mutex, const struct timespec *until) {
    static int (*real)(pthread_cond_t *, pthread_mutex_t *, const struct timespec *);
    if (!real) real = dlsym(RTLD_NEXT, "pthread_cond_timedwait");
    struct timespec in_true_time = moved(*until, 1);
    return real(condition, mutex, &in_true_time);
}
