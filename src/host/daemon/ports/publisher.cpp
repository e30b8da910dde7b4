#include "daemon/ports/publisher.h"

#include "claims/file.h"
#include "client/json.h"
#include "daemon/note.h"
#include "daemon/version.h"
#include "store/alignments.h"

namespace canopy::daemon {

Publisher::Publisher(const Options& options, frontend::Receiver& clock, Poller& poller, NmeaPort* nmea)
    : clock_(clock),
      // With --samples, the clock is the count of them.
      clock_went_back_(options.standalone ? hal::Reason::kSamplesLost : hal::Reason::kClockJump),
      json_port_(os::Endpoint(options.listen)),
      nmea_(nmea),
      audit_(options.audit) {
  poller.watch(json_port_.fd(), [this] { json_port_.accept(); });
}

std::string Publisher::json_line(hal::Output output, std::optional<std::int64_t> deadline_ns) const {
  output.unlisted_leap_seconds = unlisted_leap_seconds_;
  std::string line;
  client::append_json(line, output, {}, deadline_ns);
  return line;
}

// In an audit, a client must not get a fix that a SIGKILL could still leave without its alignment.
void Publisher::emit(const hal::Output& output, LocalNs due) {
  release();
  if (output.status == hal::Status::kFix && !audit_.empty()) {
    held_ = {output, due};
  } else {
    publish_in_time(output, due);
  }
}

void Publisher::keep_alignment(Epoch epoch, ByteView alignment) {
  const bool failed =
      !store::append_alignment(audit_, epoch, alignment) ||
      (held_ && !store::append_answer(audit_, epoch, {built_version(), json_line(held_->output)})) ||
      (held_ && !claims::append(
                    claims::path_beside(audit_),
                    {epoch, clock_.host_deadline_ns(held_->output, held_->due), held_->output.fix.claims}));
  release();
  if (!std::exchange(audit_failing_, failed) && failed) note("cannot write alignments to " + audit_.string());
}

void Publisher::release() {
  if (const auto held = std::exchange(held_, {})) publish_in_time(held->output, held->due);
}

// Not every reader is the client library, so an output that is late already stops here.
void Publisher::publish_in_time(const hal::Output& output, LocalNs due) {
  if (output.status == hal::Status::kMissed || !clock_.has_passed(output, due)) return publish(output, due);
  // Only a step back of the oscillator brings a deadline forward.
  const hal::Reason reason = clock_.now() > due ? hal::Reason::kLate : clock_went_back_;
  publish(hal::missed_instead(output, reason), due);
}

void Publisher::publish(const hal::Output& output, LocalNs due) {
  const std::int64_t deadline_ns = clock_.host_deadline_ns(output, due);
  const std::string line = json_line(output, deadline_ns);
  if (output.status == hal::Status::kMissed) {
    missed_lines_ += line;
  } else {
    flush();
    const hal::Output late = hal::missed_instead(output, hal::Reason::kLate);
    json_port_.send_by(deadline_ns, line, json_line(late, deadline_ns));
  }
  if (nmea_ != nullptr) nmea_->forward(line);
  last_ = last_output(output);
  last_at_ns_ = os::monotonic_ns();
}

void Publisher::flush() {
  if (!missed_lines_.empty()) json_port_.send(std::exchange(missed_lines_, {}));
}

void Publisher::describe(Status& status) const {
  status.last = last_;
  status.output_age_s = static_cast<double>(os::monotonic_ns() - last_at_ns_) / kNsPerSecond;
  const ClientCounts json = json_port_.counts();
  const ClientCounts nmea = nmea_ != nullptr ? nmea_->counts() : ClientCounts{};
  status.clients = json.connected + nmea.connected;
  status.clients_dropped = json.dropped + nmea.dropped;
}

}  // namespace canopy::daemon
