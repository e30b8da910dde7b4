#include "daemon/publisher.h"

#include "client/json.h"
#include "daemon/note.h"
#include "formats/nmea.h"
#include "store/alignments.h"

namespace canopy::daemon {

Publisher::Publisher(const Options& options, frontend::Receiver& clock, Poller& poller)
    : clock_(clock), json_port_(os::Endpoint(options.listen)), audit_(options.audit) {
  poller.watch(json_port_.fd(), [this] { json_port_.accept(); });
  if (!options.nmea.empty()) {
    Broadcaster& port = nmea_port_.emplace(os::Endpoint(options.nmea));
    poller.watch(port.fd(), [&port] { port.accept(); });
  }
}

// In an audit, a client must not get a fix that a SIGKILL could still leave without its alignment.
void Publisher::emit(const hal::Output& output, LocalNs due) {
  release();
  if (output.status == hal::Status::kFix && !audit_.empty()) {
    held_.emplace(output, due);
  } else {
    publish_in_time(output, due);
  }
}

void Publisher::keep_alignment(Epoch epoch, ByteView alignment) {
  const bool failed = !store::append_alignment(audit_, epoch, alignment);
  release();
  if (!std::exchange(audit_failing_, failed) && failed) note("cannot write alignments to " + audit_.string());
}

void Publisher::release() {
  if (const auto held = std::exchange(held_, {})) publish_in_time(held->first, held->second);
}

// Not every reader is the client library, so an output that is late already stops here.
void Publisher::publish_in_time(const hal::Output& output, LocalNs due) {
  if (output.status != hal::Status::kMissed && clock_.has_passed(output.epoch, due)) {
    publish({output.device,
             output.epoch,
             hal::Status::kMissed,
             "the output was ready too late: the device is overloaded, or its clock jumped",
             {}},
            due);
  } else {
    publish(output, due);
  }
}

void Publisher::publish(const hal::Output& output, LocalNs due) {
  client::append_json(json_, output, {}, clock_.host_deadline_ns(output.epoch, due));
  if (nmea_port_) formats::append_nmea(nmea_, output);
  if (output.status != hal::Status::kMissed) flush();
  last_ = {output.epoch, output.status, output.reason, output.fix.bound_h_m, output.fix.confidence};
  last_at_ns_ = os::monotonic_ns();
}

void Publisher::flush() {
  if (json_.empty()) return;
  json_port_.send(json_);
  if (nmea_port_) nmea_port_->send(nmea_);
  json_.clear();
  nmea_.clear();
}

void Publisher::describe(Status& status) const {
  status.last = last_;
  status.output_age_s = static_cast<double>(os::monotonic_ns() - last_at_ns_) / kNsPerSecond;
  status.clients = json_port_.clients() + (nmea_port_ ? nmea_port_->clients() : 0);
}

}  // namespace canopy::daemon
