// Makes a first append, and forks while the library initialises each of its static
// variables. Every child then does the same calls. Prints how many there were, and how many failed.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <pthread.h>
#include <semaphore.h>
#include <shardkeep.h>
#include <stdatomic.h>
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>

static sem_t in_a_static;
static atomic_bool is_watching;

void __cxa_guard_release(void* guard) {
  if (is_watching) {
    sem_post(&in_a_static);
    usleep(100000);
  }
  ((void (*)(void*))dlsym(RTLD_NEXT, "__cxa_guard_release"))(guard);
}

static int use_the_cluster(void) {
  static char block[1 << 16];
  char name[32];
  shardkeep_client* client;
  shardkeep_session* session;
  snprintf(name, sizeof name, "s%d", getpid());
  return shardkeep_connect(NULL, &client, NULL) ||
         shardkeep_create(client, name, NULL, &session, NULL) ||
         shardkeep_append(session, block, sizeof block, NULL, NULL, NULL);
}

static void* make_the_first_calls(void* failures) {
  *(int*)failures = use_the_cluster();
  is_watching = false;
  sem_post(&in_a_static);
  return NULL;
}

int main(void) {
  int children = 0, failures = 0, status;
  pthread_t caller;
  sem_init(&in_a_static, 0, 0);
  is_watching = true;
  pthread_create(&caller, NULL, make_the_first_calls, &failures);
  while (sem_wait(&in_a_static) == 0 && is_watching) {
    if (fork() != 0) continue;
    is_watching = false;
    alarm(60);
    _exit(use_the_cluster());
  }
  pthread_join(caller, NULL);
  for (; wait(&status) > 0; ++children) failures += status != 0;
  printf("%d %d", children, failures);
  return 0;
}
