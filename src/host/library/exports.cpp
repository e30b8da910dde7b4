// The C interface of libcanopy.so. exports.map hides every other symbol.
#include <cxxabi.h>
#include <fmt/core.h>

#include <cmath>

#include "daemon/keys/rider.h"
#include "daemon/note.h"
#include "daemon/version.h"
#include "gnss/time.h"
#include "library/canopy.h"
#include "library/hosted_device.h"

// NOLINTBEGIN(readability-identifier-naming): these names are C's.
struct canopy_device {
  canopy::library::HostedDevice hosted;
};
// NOLINTEND(readability-identifier-naming)

namespace {

using canopy::InputError;
namespace client = canopy::client;
namespace hal = canopy::hal;
namespace library = canopy::library;

// It needs no memory, so that it can report a lack of that.
thread_local std::array<char, 1024> last_error{};

int fail(int code, std::string_view why) {
  last_error[why.copy(last_error.data(), last_error.size() - 1)] = '\0';
  return code;
}

// `call` says whether it has done or given anything.
template <typename Call>
int guarded(Call call) {
  try {
    return call() ? CANOPY_OK : CANOPY_NOTHING;
  } catch (const InputError& error) {
    return fail(CANOPY_BAD_INPUT, error.what());
  } catch (const std::exception& error) {
    return fail(CANOPY_FAILED, error.what());
  } catch (const abi::__forced_unwind&) {
    throw;  // the caller has cancelled its own thread, and glibc aborts if that is stopped
  } catch (...) {
    return fail(CANOPY_FAILED, "an unknown failure");
  }
}

template <typename T>
T& given(T* pointer, const char* name) {
  if (pointer == nullptr) throw InputError(fmt::format("`{}` is NULL", name));
  return *pointer;
}

library::HostedDevice& hosted(canopy_device* device) { return given(device, "device").hosted; }

double finite(double value, const char* name) {
  if (!std::isfinite(value)) throw InputError(fmt::format("`{}` is not a number", name));
  return value;
}

bool push(canopy_device* device, std::int64_t at_ns, std::string_view json) {
  return hosted(device).push_reading(at_ns == 0 ? canopy::os::boottime_ns() : at_ns, json);
}

library::Mailbox::Timeout timeout_of(int timeout_ms) {
  return timeout_ms < 0 ? std::nullopt : std::optional(std::chrono::milliseconds(timeout_ms));
}

int status_of(const client::Line& line) {
  if (line.output.status == hal::Status::kFix) return CANOPY_FIX;
  if (line.output.status == hal::Status::kNoFix) return CANOPY_NO_FIX;
  return line.is_notice ? CANOPY_STARTING : CANOPY_MISSED;
}

// An output, with the texts that it points to.
struct HeldOutput {
  void set(const client::Line& line);

  canopy_output output{};
  std::string reason_code;
  std::string json;
};

void HeldOutput::set(const client::Line& line) {
  reason_code = hal::reason_code(line.output.reason_code);
  json.clear();
  client::append_json(json, line.output, {}, line.due_monotonic_ns, line.due_boottime_ns,
                      line.due_boottime_ns ? std::optional(line.due_doubt_ns) : std::nullopt);
  if (line.is_notice) json = client::starting_line(line.output.device, line.output.reason_code);
  json.pop_back();
  const hal::Fix& fix = line.output.fix;
  const auto of_fix = [&](double value) { return line.output.status == hal::Status::kFix ? value : NAN; };
  const auto stated = [&](double value) { return value > 0 ? of_fix(value) : NAN; };
  const hal::Estimate estimate = line.output.estimate.value_or(hal::Estimate{NAN, NAN, NAN});
  output = {.epoch = line.output.epoch,
            .due_ns = line.due_boottime_ns.value_or(0),
            .status = status_of(line),
            .peers = fix.peers,
            .lat_deg = of_fix(fix.position.lat_deg),
            .lon_deg = of_fix(fix.position.lon_deg),
            .height_m = of_fix(fix.position.height_m),
            .bound_h_m = of_fix(fix.bound_h_m),
            .bound_v_m = of_fix(fix.bound_v_m),
            .sound_bound_h_m = stated(fix.sound_bound_h_m),
            .sound_bound_v_m = stated(fix.sound_bound_v_m),
            .radius95_m = stated(fix.radius95_m),
            .confidence = of_fix(fix.confidence),
            .estimate_lat_deg = estimate.lat_deg,
            .estimate_lon_deg = estimate.lon_deg,
            .estimate_radius95_m = estimate.radius95_m,
            .reason_code = reason_code.c_str(),
            .json = json.c_str()};
}

}  // namespace

// The linker sends the library's own calls of __cxa_atexit here, so that its static objects are never
// destroyed. A program may then exit while a device's threads still use them.
// NOLINTNEXTLINE(bugprone-reserved-identifier,readability-identifier-naming,cert-dcl37-c,cert-dcl51-cpp)
extern "C" int __wrap___cxa_atexit(void (* /*destroy*/)(void*), void* /*object*/, void* /*library*/) {
  return 0;
}

const char* canopy_version() { return canopy::daemon::built_version(); }

const char* canopy_error() { return last_error.data(); }

void canopy_set_message_handler(void (*handler)(void* context, const char* text), void* context) {
  guarded([&] {
    std::function<void(const std::string&)> reader;
    if (handler != nullptr) reader = [=](const std::string& text) { handler(context, text.c_str()); };
    canopy::daemon::divert_notes(std::move(reader));
    return true;
  });
}

int canopy_enrol_request(const char* key_file, const char** request) {
  return guarded([&] {
    thread_local std::string word;
    given(request, "request") = nullptr;
    word = canopy::daemon::enrolment_request(&given(key_file, "key_file"));
    *request = word.c_str();
    return true;
  });
}

int canopy_enrol_accept(const char* key_file, const char* answer, uint32_t* id, int64_t* until_unix_s) {
  return guarded([&] {
    given(id, "id");
    given(until_unix_s, "until_unix_s");
    const canopy::daemon::Enrolled rider =
        canopy::daemon::accept_enrolment(&given(key_file, "key_file"), &given(answer, "answer"));
    *id = rider.id;
    *until_unix_s = std::llround(canopy::gnss::unix_from_gps({rider.until_second, 0}));
    return true;
  });
}

int canopy_open(const char* const* options, size_t count, canopy_device** device) {
  return guarded([&] {
    given(device, "device") = nullptr;
    const std::span words(&given(options, "options"), count);
    for (const char* word : words) given(word, "an option");
    *device = new canopy_device{library::HostedDevice(words)};
    return true;
  });
}

void canopy_close(canopy_device* device) { delete device; }

int canopy_pause(canopy_device* device) {
  return guarded([&] {
    hosted(device).pause();
    return true;
  });
}

int canopy_resume(canopy_device* device) {
  return guarded([&] {
    hosted(device).resume();
    return true;
  });
}

int canopy_reload(canopy_device* device) {
  return guarded([&] {
    hosted(device).reload();
    return true;
  });
}

int canopy_push_samples(canopy_device* device, const void* bytes, size_t size) {
  return guarded([&] {
    const auto* first = static_cast<const std::uint8_t*>(bytes);
    return hosted(device).push_samples({size == 0 ? first : &given(first, "bytes"), size});
  });
}

int canopy_push_reading(canopy_device* device, int64_t at_ns, const char* json) {
  return guarded([&] { return push(device, at_ns, &given(json, "json")); });
}

int canopy_push_motion(canopy_device* device, int64_t at_ns, double east_m_s, double north_m_s) {
  return guarded([&] {
    return push(device, at_ns,
                fmt::format(R"({{"kind":"motion","east_m_s":{},"north_m_s":{}}})",
                            finite(east_m_s, "east_m_s"), finite(north_m_s, "north_m_s")));
  });
}

int canopy_push_distance(canopy_device* device, const canopy_request* request, double distance_m) {
  return guarded([&] {
    const canopy_request& asked = given(request, "request");
    return push(device, 0,
                fmt::format(R"({{"kind":"ranging","peer":{},"token":"{}","distance_m":{}}})", asked.peer,
                            asked.token, finite(distance_m, "distance_m")));
  });
}

int canopy_next_request(canopy_device* device, int timeout_ms, canopy_request* request) {
  return guarded([&] {
    canopy_request& result = given(request, "request");
    const auto next = hosted(device).mailbox().next_request(timeout_of(timeout_ms));
    if (next) result = {.token = next->request.token, .at_ns = next->at_ns, .peer = next->request.peer};
    return next.has_value();
  });
}

int canopy_next_output(canopy_device* device, int timeout_ms, const canopy_output** output) {
  return guarded([&] {
    thread_local HeldOutput held;
    given(output, "output") = nullptr;
    const std::optional<client::Line> line = hosted(device).mailbox().next_output(timeout_of(timeout_ms));
    if (!line) return false;
    held.set(*line);
    *output = &held.output;
    return true;
  });
}

int canopy_status(canopy_device* device, const char** json) {
  return guarded([&] {
    thread_local std::optional<std::string> held;
    given(json, "json") = nullptr;
    held = hosted(device).status();
    if (held) *json = held->c_str();
    return held.has_value();
  });
}
