// Preloaded into a node, this gives its drive a top speed for reads: DRIVE_BYTES_PER_S. Reads are
// served one after another in the order of their arrival, and all succeed. Writes are not slowed.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <pthread.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/uio.h>
#include <time.h>

static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static int64_t busy_until;

static void wait_for_the_drive(int64_t bytes) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  const int64_t now_ns = now.tv_sec * 1000000000LL + now.tv_nsec;
  pthread_mutex_lock(&lock);
  if (busy_until < now_ns) busy_until = now_ns;
  const int64_t end = busy_until += bytes * 1000000000LL / atoll(getenv("DRIVE_BYTES_PER_S"));
  pthread_mutex_unlock(&lock);
  const struct timespec until = {end / 1000000000, end % 1000000000};
  while (clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &until, NULL) != 0) {
  }
}

ssize_t preadv(int file, const struct iovec* parts, int count, off_t offset) {
  int64_t bytes = 0;
  for (int i = 0; i < count; ++i) bytes += parts[i].iov_len;
  wait_for_the_drive(bytes);
  ssize_t (*real)(int, const struct iovec*, int, off_t) = dlsym(RTLD_NEXT, "preadv");
  return real(file, parts, count, offset);
}
