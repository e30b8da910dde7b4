/* A receiver inside a C program. It takes canopyd's options, and live samples on standard input:
 *
 *   cc locate.c -o locate -pthread $(pkg-config --cflags --libs canopy)
 *   rtl_sdr -f 1575420000 -s 2048000 - | ./locate --id 1 --solo --data live --format cu8 --rate 2048000 \
 *     --sample-delay-s 0.1 --navigation brdc.rnx.gz --position 47.60,-122.34,20
 */
#include <canopy.h>
#include <math.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <unistd.h>

static atomic_int has_ended;

static void* push_samples(void* device) {
  static char bytes[1 << 16];
  for (ssize_t size = 0; (size = read(STDIN_FILENO, bytes, sizeof bytes)) > 0;) {
    if (canopy_push_samples(device, bytes, (size_t)size) >= 0) continue;
    (void)fprintf(stderr, "locate: %s\n", canopy_error());
    break;
  }
  has_ended = 1;
  return NULL;
}

static void show(const canopy_output* out) {
  if (out->status == CANOPY_FIX) {
    printf("%.6f, %.6f within %.0f m\n", out->lat_deg, out->lon_deg, out->bound_h_m);
  } else if (!isnan(out->estimate_radius95_m)) {
    printf("%s: likely %.0f m about %.6f, %.6f\n", out->reason_code, out->estimate_radius95_m,
           out->estimate_lat_deg, out->estimate_lon_deg);
  } else {
    printf("%s%s\n", out->status == CANOPY_STARTING ? "starting: " : "", out->reason_code);
  }
  (void)fflush(stdout);
}

int main(int argc, const char** argv) {
  canopy_device* device = NULL;
  if (canopy_open(argv + 1, (size_t)argc - 1, &device) < 0) {
    (void)fprintf(stderr, "locate: %s\n", canopy_error());
    return 2;
  }
  pthread_t radio;
  if (pthread_create(&radio, NULL, push_samples, device) != 0) return 3;
  while (!has_ended) {
    const canopy_output* output = NULL;
    const int result = canopy_next_output(device, 200, &output);
    if (result == CANOPY_OK) show(output);
    if (result >= 0) continue;
    (void)fprintf(stderr, "locate: %s\n", canopy_error());
    return 3;
  }
  pthread_join(radio, NULL);
  canopy_close(device);
  return 0;
}
