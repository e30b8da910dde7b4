#include "daemon/ports/publisher.h"

#include "claims/file.h"
#include "client/calendar.h"
#include "client/json.h"
#include "daemon/note.h"
#include "daemon/version.h"
#include "store/alignments.h"

namespace canopy::daemon {
namespace {

// As in the client library.
constexpr Epoch kMostGapEpochs = 3600;
constexpr std::string_view kNotAdmitted =
    "only root, the daemon's user and the group that its --readers names may read the position. The group's "
    "members are read when the daemon starts";

}  // namespace

Publisher::Publisher(const Options& options, frontend::Receiver& clock, Poller& poller, NmeaPort* nmea,
                     Reader reader)
    : clock_(clock),
      // With --samples, the clock is the count of them.
      clock_went_back_(options.standalone ? hal::Reason::kSamplesLost : hal::Reason::kClockJump),
      reader_(std::move(reader)),
      nmea_(nmea),
      audit_(options.audit) {
  if (options.standalone && options.standalone->is_pushed) return;
  json_port_.emplace(os::Endpoint(options.listen),
                     Door{.admission = options.readers, .refusal = client::refusal_line(kNotAdmitted)});
  poller.watch(json_port_->fd(), [this] { json_port_->accept(); });
}

std::string Publisher::json_line(hal::Output output, std::optional<Deadline> deadline) const {
  if (navigation_) client::set_leap_seconds(output, *navigation_);
  std::string line;
  if (deadline) {
    client::append_json(line, output, {}, deadline->monotonic_ns, deadline->boottime_ns, deadline->doubt_ns);
  } else {
    client::append_json(line, output);
  }
  return line;
}

// In an audit, a client must not get a fix that a SIGKILL could still leave without its alignment.
void Publisher::emit(const hal::Output& output, LocalNs due) {
  release();
  if (navigation_) {
    const auto gps_zero_ns = wall_clock_.gps_zero_ns(*navigation_);
    clock_.note_synchronised(gps_zero_ns, wall_clock_.is_sure());
  }
  const Deadline deadline = clock_.deadline(output, due);
  if (output.status == hal::Status::kFix && !audit_.empty()) {
    held_ = {output, deadline};
  } else {
    publish_in_time(output, deadline);
  }
}

void Publisher::keep_alignment(Epoch epoch, ByteView alignment) {
  const bool failed =
      !store::append_alignment(audit_, epoch, alignment) ||
      (held_ && !store::append_answer(audit_, epoch, {built_version(), json_line(held_->output)})) ||
      (held_ && !claims::append(claims::path_beside(audit_),
                                {epoch, held_->deadline.monotonic_ns, held_->output.fix.claims}));
  release();
  if (!std::exchange(audit_failing_, failed) && failed) note("cannot write alignments to " + audit_.string());
}

void Publisher::release() {
  if (const auto held = std::exchange(held_, {})) publish_in_time(held->output, held->deadline);
}

// Not every reader is the client library, so an output that is late already stops here.
void Publisher::publish_in_time(const hal::Output& output, const Deadline& deadline) {
  hal::Reason why = deadline.why_missed == hal::Reason::kClockJump ? clock_went_back_ : deadline.why_missed;
  why_withheld_ = deadline.is_placed ? hal::Reason::kNone : why;
  if (!deadline.is_placed) return;
  fill_gap_before(output, deadline);
  if (why == hal::Reason::kNone && os::boottime_ns() > deadline.boottime_ns) why = hal::Reason::kLate;
  const bool goes_out = output.status == hal::Status::kMissed || why == hal::Reason::kNone;
  publish(goes_out ? output : hal::missed_instead(output, why), deadline);
}

// After a long pause, the device itself reports only the latest epochs.
void Publisher::fill_gap_before(const hal::Output& output, const Deadline& deadline) {
  const Epoch gap = last_ ? std::max<Epoch>(output.epoch - last_->epoch - 1, 0) : 0;
  missed_ += gap;
  for (Epoch back = std::min(gap, kMostGapEpochs); back > 0; --back) {
    const std::int64_t earlier_ns = back * kNsPerSecond;
    missed_lines_ += json_line(
        hal::missed(output.device, output.epoch - back, hal::Reason::kLate),
        Deadline{deadline.monotonic_ns - earlier_ns, deadline.boottime_ns - earlier_ns, deadline.doubt_ns});
  }
}

void Publisher::publish(const hal::Output& output, const Deadline& deadline) {
  const std::string line = json_line(output, deadline);
  last_ = last_output(output);
  if (output.status == hal::Status::kMissed) {
    ++missed_;
    missed_lines_ += line;
  } else {
    flush();
    const hal::Output late = hal::missed_instead(output, hal::Reason::kLate);
    const std::string late_line = json_line(late, deadline);
    const bool is_timely = !json_port_ || json_port_->send_by(deadline.boottime_ns, line, late_line);
    if (reader_) reader_(is_timely ? line : late_line);
    if (is_timely) {
      ++(output.status == hal::Status::kFix ? fixes_ : no_fixes_);
    } else {
      ++missed_;
      last_ = last_output(late);
    }
  }
  if (nmea_ != nullptr) nmea_->forward(line);
  last_at_ns_ = os::boottime_ns();
  last_due_ns_ = deadline.boottime_ns;
  if (output.status == hal::Status::kFix) last_place_ = {output.fix.position, last_at_ns_};
  if (output.estimate) last_place_ = {{output.estimate->lat_deg, output.estimate->lon_deg, 0}, last_at_ns_};
}

void Publisher::say_starting(std::string_view line) {
  if (json_port_) json_port_->send_to_askers(client::kAskForStartingLines, line);
}

void Publisher::flush() {
  if (const std::string lines = std::exchange(missed_lines_, {}); !lines.empty()) {
    if (json_port_) json_port_->send(lines);
    if (reader_) reader_(lines);
  }
  if (json_port_) json_port_->flush();
}

std::optional<Epoch> Publisher::present_epoch() const {
  if (!last_) return std::nullopt;
  return last_->epoch + 1 + (os::boottime_ns() - last_due_ns_) / kNsPerSecond;
}

void Publisher::describe(Status& status) const {
  const std::int64_t now_ns = os::boottime_ns();
  status.last = last_;
  status.output_age_s = static_cast<double>(now_ns - last_at_ns_) / kNsPerSecond;
  status.next_is_overdue = now_ns > last_due_ns_ + kNsPerSecond;
  if (why_withheld_ != hal::Reason::kNone) status.health.reason_code = why_withheld_;
  status.health.fixes = fixes_;
  status.health.no_fixes = no_fixes_;
  status.health.missed = missed_;
  const ClientCounts json = json_port_ ? json_port_->counts() : ClientCounts{};
  const ClientCounts nmea = nmea_ != nullptr ? nmea_->counts() : ClientCounts{};
  status.clients = json.connected + nmea.connected;
  status.clients_dropped = json.dropped + nmea.dropped;
  status.nmea_send_errors = nmea.send_errors;
}

}  // namespace canopy::daemon
