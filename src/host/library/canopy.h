/* Runs a whole Canopy device inside this process. docs/library.md describes it.
 *
 * Any thread may make any call, except that nothing else may be using a device when it is closed. No call
 * exits, forks, handles a signal or lets an exception out. Times are in nanoseconds on CLOCK_BOOTTIME. */
#ifndef CANOPY_H
#define CANOPY_H

/* NOLINTBEGIN(modernize-*,readability-identifier-naming): this is C. */
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

/* What each call returns. After a negative one, canopy_error() says why. */
enum {
  CANOPY_OK = 0,
  CANOPY_NOTHING = 1, /* the wait has ended with nothing, or a paused device has dropped what was pushed */
  CANOPY_BAD_INPUT = -2,
  CANOPY_FAILED = -3
};

/* The status of an output. */
enum {
  CANOPY_FIX = 0,
  CANOPY_NO_FIX = 1,
  CANOPY_MISSED = 2,
  CANOPY_STARTING = 3 /* once a second until the device can name its first epoch. `epoch` is 0 */
};

typedef struct canopy_device canopy_device;

/* The fields of a JSON line that most apps need. A number that the line lacks is NaN. Later releases may add
 * fields at the end. */
typedef struct canopy_output {
  int64_t epoch;
  int64_t due_ns; /* the output is stale after this. It is 0 for CANOPY_MISSED and CANOPY_STARTING */
  int32_t status;
  int32_t peers;
  double lat_deg, lon_deg, height_m;
  double bound_h_m, bound_v_m;
  double sound_bound_h_m, sound_bound_v_m;
  double radius95_m;
  double confidence;
  /* Only with CANOPY_NO_FIX. An estimate is no fix, and has no bound. */
  double estimate_lat_deg, estimate_lon_deg, estimate_radius95_m;
  const char* reason_code; /* empty for a fix */
  const char* json;        /* the whole line */
} canopy_output;

/* Start an exchange with this peer or anchor within 40 ms of `at_ns`, or drop the request. */
typedef struct canopy_request {
  int64_t token;
  int64_t at_ns;
  uint32_t peer;
} canopy_request;

const char* canopy_version(void);
/* Of this thread's last call that failed. */
const char* canopy_error(void);
/* Takes the messages of all devices, which otherwise go to standard error. Any thread may call `handler`, one
 * at a time, and it must make no call of this library. NULL removes it. */
void canopy_set_message_handler(void (*handler)(void* context, const char* text), void* context);

/* These two enrol a rider, and renew its enrolment. `key_file` is for --key, and is made if it is absent.
 * Send the request to the operator's service. It lives until this thread's next such call. */
int canopy_enrol_request(const char* key_file, const char** request);
/* Takes the service's answer. It gives the id for --id, and the Unix second by which to ask again. */
int canopy_enrol_accept(const char* key_file, const char* answer, uint32_t* id, int64_t* until_unix_s);

/* Starts a device. `options` are the words of canopyd's command line, without its name. */
int canopy_open(const char* const* options, size_t count, canopy_device** device);
/* Stops it, and frees it. NULL is allowed. */
void canopy_close(canopy_device* device);
/* Ends its threads, and closes its sockets and files. Its epochs are CANOPY_MISSED meanwhile. */
int canopy_pause(canopy_device* device);
/* Starts it again from its data folder, after a pause or a failure. */
int canopy_resume(canopy_device* device);
/* Makes it read its keys and its navigation file again at once. */
int canopy_reload(canopy_device* device);

/* Live samples as --format and --rate describe them, in pieces of any size. Push each as soon as it comes.
 * The first after a pause must begin with a whole sample. */
int canopy_push_samples(canopy_device* device, const void* bytes, size_t size);
/* Any line of canopyd's --sensors, such as {"kind":"barometer","pressure_pa":100500}. Unless it names its own
 * boot and time, it is dated `at_ns`. Here and below, a time of 0 is now. */
int canopy_push_reading(canopy_device* device, int64_t at_ns, const char* json);
/* The velocity over the 100 ms that end at `at_ns`. */
int canopy_push_motion(canopy_device* device, int64_t at_ns, double east_m_s, double north_m_s);
/* The result of a request. Push nothing for an exchange that failed. */
int canopy_push_distance(canopy_device* device, const canopy_request* request, double distance_m);

/* These two wait for up to `timeout_ms`, or without limit if that is negative. */
int canopy_next_request(canopy_device* device, int timeout_ms, canopy_request* request);
/* Gives exactly one output for each epoch, in order, and CANOPY_MISSED in place of a late one. So stay in
 * this call, or make it at least every 30 ms. The output lives until this thread's next such call. */
int canopy_next_output(canopy_device* device, int timeout_ms, const canopy_output** output);
/* The JSON object of `canopy status`. It lives until this thread's next such call. */
int canopy_status(canopy_device* device, const char** json);

#ifdef __cplusplus
}
#endif
/* NOLINTEND(modernize-*,readability-identifier-naming) */

#endif
