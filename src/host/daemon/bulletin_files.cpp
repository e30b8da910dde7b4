#include "daemon/bulletin_files.h"

#include <fmt/core.h>

#include "os/file.h"

namespace canopy::daemon {
namespace {

// An all-clear loses its worth by the second.
constexpr std::int64_t kLookPeriodNs = 200 * kNsPerMs;

template <typename T>
bool is_busy(const std::future<T>& work) {
  return work.valid() && work.wait_for(std::chrono::seconds(0)) != std::future_status::ready;
}

}  // namespace

BulletinFiles::BulletinFiles(const std::vector<std::filesystem::path>& dropped,
                             const std::filesystem::path& data, device::Device& device, Note note)
    : device_(device), note_(std::move(note)), kept_{data / bulletin::kKeptFileName} {
  for (const std::filesystem::path& path : dropped) dropped_.push_back({path});
  dropped_ = read(std::move(dropped_));
  if (os::has_content(kept_.path)) kept_ = read({kept_}).front();
  offer_again();
}

std::vector<BulletinFiles::File> BulletinFiles::read(std::vector<File> files) {
  for (File& file : files) {
    file.content = file.error = "";
    try {
      file.content = os::read_file(file.path, bulletin::kMaxFileBytes);
    } catch (const InputError& error) {
      file.error = error.what();
    }
  }
  return files;
}

void BulletinFiles::offer(File& file) {
  std::string complaint = file.error;
  try {
    for (const bulletin::Shelf::Outcome& outcome :
         device_.offer_bulletin(Bytes(file.content.begin(), file.content.end()))) {
      if (const std::string why = why_refused(outcome); !why.empty()) throw InputError(why);
    }
  } catch (const InputError& error) {
    complaint = fmt::format("{} is not used: {}", file.path.string(), error.what());
  }
  if (std::exchange(file.complaint, complaint) != complaint && !complaint.empty()) note_(complaint);
}

void BulletinFiles::offer_again() {
  offer(kept_);
  for (File& file : dropped_) offer(file);
}

void BulletinFiles::poll(std::int64_t now_ns) {
  keep();
  if (is_busy(looking_)) return;
  if (looking_.valid()) {
    std::vector<File> found = looking_.get();
    for (std::size_t k = 0; k < found.size(); ++k) {
      if (found[k].content != dropped_[k].content || found[k].error != dropped_[k].error)
        offer(dropped_[k] = std::move(found[k]));
    }
  }
  if (dropped_.empty() || now_ns - looked_ns_ < kLookPeriodNs) return;
  looked_ns_ = now_ns;
  looking_ = std::async(std::launch::async, read, dropped_);
}

void BulletinFiles::keep() {
  const bulletin::Shelf& shelf = device_.bulletins();
  if (is_busy(writing_) || std::exchange(kept_edition_, shelf.edition()) == shelf.edition()) return;
  const Bytes items = shelf.lasting_items();
  std::string content(items.begin(), items.end());
  if (std::exchange(kept_.content, content) == content) return;
  writing_ = std::async(std::launch::async, [this, content = std::move(content)] {
    try {
      os::replace_file(kept_.path, content);
    } catch (const InputError& error) {
      note_(fmt::format("{}. After a restart this device will need the bulletin again", error.what()));
    }
  });
}

}  // namespace canopy::daemon
