#include "daemon/deadline_record.h"

#include <fmt/core.h>

#include <sstream>

#include "os/file.h"

namespace canopy::daemon {
namespace {

// A record of this age has grown vaguer by 18 ms.
constexpr Epoch kPeriodEpochs = 30;
constexpr std::size_t kMostBytes = 1024;

// Past these, sums of nanoseconds could overflow.
bool is_sane(const DeadlineRecord::Held& held) {
  constexpr std::int64_t kMostNs = std::int64_t{1} << 60;
  const auto fits = [](std::int64_t ns) { return ns > -kMostNs && ns < kMostNs; };
  return held.epoch >= 0 && held.epoch < Epoch{1} << 32 && fits(held.due.least_ns) &&
         fits(held.due.most_ns) && held.due.least_ns <= held.due.most_ns && fits(held.host.suspended_ns) &&
         fits(held.host.slewed_ns);
}

}  // namespace

DeadlineRecord::DeadlineRecord(const std::filesystem::path& data, std::string boot_id)
    : file_(data / "deadline.txt"), boot_id_(std::move(boot_id)) {}

// The boot's id comes last, so a file that was cut is not taken.
std::optional<DeadlineRecord::Held> DeadlineRecord::read() const try {
  std::istringstream text(os::has_content(file_) ? os::read_file(file_, kMostBytes) : "");
  Held held{};
  std::string boot_id;
  text >> held.epoch >> held.due.least_ns >> held.due.most_ns >> held.host.suspended_ns >>
      held.host.slewed_ns >> boot_id;
  return text && boot_id == boot_id_ && is_sane(held) ? std::optional(held) : std::nullopt;
} catch (const InputError&) {
  return std::nullopt;
}

void DeadlineRecord::keep(const std::optional<Held>& held) {
  if (!held || !is_sane(*held)) return;
  if (written_ && held->epoch - written_->epoch < kPeriodEpochs &&
      held->host.suspended_ns == written_->host.suspended_ns)
    return;
  if (writing_.valid() && writing_.wait_for(std::chrono::seconds(0)) != std::future_status::ready) return;
  written_ = held;
  const std::string text =
      fmt::format("{} {} {} {} {} {}\n", held->epoch, held->due.least_ns, held->due.most_ns,
                  held->host.suspended_ns, held->host.slewed_ns, boot_id_);
  // It is of no use after a power cut, so it needs no sync.
  writing_ = std::async(std::launch::async, os::write_file, file_, Bytes(text.begin(), text.end()));
}

}  // namespace canopy::daemon
