#include "daemon/publisher.h"

#include "client/json.h"

namespace canopy::daemon {

Publisher::Publisher(const Options& options, frontend::Receiver& clock, Poller& poller)
    : clock_(clock), json_port_(os::Endpoint(options.listen)) {
  poller.watch(json_port_.fd(), [this] { json_port_.accept(); });
  if (!options.audit.empty()) audit_.emplace(options.audit);
}

// Not every reader is the client library, so a fix that is late already stops here.
void Publisher::emit(const hal::Output& output, LocalNs due) {
  if (output.status == hal::Status::kFix && clock_.now() > due) {
    publish({output.device, output.epoch, hal::Status::kMissed, "overloaded: the fix was ready too late", {}},
            due);
  } else {
    publish(output, due);
  }
}

void Publisher::publish(const hal::Output& output, LocalNs due) {
  client::append_json(json_, output, {}, clock_.host_time_ns(due));
  if (output.status != hal::Status::kMissed) flush();
}

void Publisher::keep_alignment(Epoch epoch, ByteView alignment) {
  if (audit_) audit_->keep(epoch, alignment);
}

void Publisher::flush() {
  if (json_.empty()) return;
  json_port_.send(json_);
  json_.clear();
}

}  // namespace canopy::daemon
