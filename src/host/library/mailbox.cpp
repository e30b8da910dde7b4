#include "library/mailbox.h"

namespace canopy::library {
namespace {

// An hour's, as in the client library.
constexpr std::size_t kMostOutputs = 3600;
// The device drops a distance that is dated only by so old a request.
constexpr std::int64_t kOldestRequestNs = kNsPerSecond;

std::int64_t end_of(Mailbox::Timeout timeout) {
  return timeout ? os::boottime_ns() + std::chrono::nanoseconds(*timeout).count()
                 : std::numeric_limits<std::int64_t>::max();
}

// The condition's own clock stops during a suspend, so no wait is long.
void wait_until(std::condition_variable& condition, std::unique_lock<std::mutex>& lock,
                std::int64_t until_ns) {
  condition.wait_for(lock, std::chrono::nanoseconds(std::min(until_ns - os::boottime_ns(), kNsPerSecond)));
}

client::Line without_deadline(hal::Output output) {
  client::Line line;
  line.output = std::move(output);
  return line;
}

void withdraw_if_late(client::Line& line) {
  if (line.due_boottime_ns && os::boottime_ns() > *line.due_boottime_ns)
    line = without_deadline(hal::missed_instead(line.output, hal::Reason::kLate));
}

}  // namespace

Mailbox::Mailbox(DeviceId device)
    : sequencer_(device, [this](const hal::Output& output) {
        keep(output.status == hal::Status::kMissed ? without_deadline(output) : arrived_);
      }) {}

void Mailbox::keep(client::Line line) {
  // A caller that takes no outputs would otherwise hold an hour of whole fixes.
  if (!outputs_.empty()) withdraw_if_late(outputs_.back());
  if (outputs_.size() == kMostOutputs) outputs_.pop_front();
  outputs_.push_back(std::move(line));
}

void Mailbox::note_clocks() {
  sequencer_.note_slew(os::slewed_ns());
  sequencer_.note_suspends(os::suspended_ns());
}

void Mailbox::add_lines(std::string_view lines) {
  const std::lock_guard lock(mutex_);
  for (std::size_t end = 0; (end = lines.find('\n')) != std::string_view::npos;
       lines.remove_prefix(end + 1)) {
    const std::string_view text = lines.substr(0, end);
    try {
      arrived_ = client::parse_json(text);
    } catch (const InputError&) {
      // The epoch of a line that cannot be read is `missed`, like any other with no output.
      const std::optional<client::Line> notice = client::parse_starting(text);
      if (notice && !sequencer_.next_deadline_ns()) keep(*notice);
      continue;
    }
    note_clocks();
    sequencer_.receive(arrived_.output, {arrived_.due_boottime_ns.value_or(0), arrived_.due_doubt_ns},
                       os::boottime_ns);
  }
  has_output_.notify_all();
}

void Mailbox::add(const frontend::RangingRequest& request) {
  const std::lock_guard lock(mutex_);
  const std::int64_t now_ns = os::boottime_ns();
  while (!requests_.empty() && now_ns - requests_.front().at_ns > kOldestRequestNs) requests_.pop_front();
  requests_.push_back({request, now_ns});
  has_request_.notify_one();
}

void Mailbox::note_start() {
  const std::lock_guard lock(mutex_);
  sequencer_.set_connected(true);
  failure_ = nullptr;
}

void Mailbox::note_stop(std::exception_ptr failure) {
  const std::lock_guard lock(mutex_);
  sequencer_.set_connected(false);
  requests_.clear();
  failure_ = std::move(failure);
  has_output_.notify_all();
  has_request_.notify_all();
}

std::optional<client::Line> Mailbox::next_output(Timeout timeout) {
  std::unique_lock lock(mutex_);
  for (const std::int64_t end_ns = end_of(timeout);;) {
    note_clocks();
    sequencer_.advance(os::boottime_ns());
    if (!outputs_.empty()) break;
    if (failure_) std::rethrow_exception(failure_);
    if (os::boottime_ns() >= end_ns) return std::nullopt;
    wait_until(has_output_, lock, std::min(end_ns, sequencer_.next_deadline_ns().value_or(end_ns)));
  }
  client::Line line = std::move(outputs_.front());
  outputs_.pop_front();
  withdraw_if_late(line);
  return line;
}

std::optional<Mailbox::Request> Mailbox::next_request(Timeout timeout) {
  std::unique_lock lock(mutex_);
  for (const std::int64_t end_ns = end_of(timeout);; wait_until(has_request_, lock, end_ns)) {
    for (; !requests_.empty(); requests_.pop_front()) {
      if (const Request first = requests_.front(); os::boottime_ns() - first.at_ns <= kOldestRequestNs) {
        requests_.pop_front();
        return first;
      }
    }
    if (failure_) std::rethrow_exception(failure_);
    if (os::boottime_ns() >= end_ns) return std::nullopt;
  }
}

}  // namespace canopy::library
