// glibc's resolver takes a lock once more as a thread ends that has used it. This does the same for
// longer, forks meanwhile, and prints whether the child has found that lock held or free.
#include <netdb.h>
#include <pthread.h>
#include <semaphore.h>
#include <shardkeep.h>
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>

static pthread_mutex_t resolvers_lock = PTHREAD_MUTEX_INITIALIZER;
static pthread_key_t resolvers_state;
static sem_t is_ending;

static void free_the_state(void* lock) {
  pthread_mutex_lock(lock);
  sem_post(&is_ending);
  usleep(50000);
  pthread_mutex_unlock(lock);
}

int getaddrinfo(const char* host, const char* port, const struct addrinfo* hints,
                struct addrinfo** found) {
  pthread_setspecific(resolvers_state, &resolvers_lock);
  return EAI_NONAME;
}

static void* make_a_call(void* client) {
  shardkeep_session* session;
  shardkeep_resume(client, "s", &session, NULL);
  return NULL;
}

int main(void) {
  shardkeep_client* client;
  pthread_t caller;
  int status;
  sem_init(&is_ending, 0, 0);
  pthread_key_create(&resolvers_state, free_the_state);
  if (shardkeep_connect(NULL, &client, NULL) != SHARDKEEP_OK) return 1;
  pthread_create(&caller, NULL, make_a_call, client);
  sem_wait(&is_ending);
  if (fork() == 0) _exit(pthread_mutex_trylock(&resolvers_lock));
  wait(&status);
  printf(status == 0 ? "free" : "held");
  return 0;
}
