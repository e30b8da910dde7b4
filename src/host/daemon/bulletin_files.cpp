#include "daemon/bulletin_files.h"

#include <fmt/core.h>

#include <ctime>

#include "daemon/drafts.h"
#include "daemon/keys/spare_room.h"
#include "os/file.h"

namespace canopy::daemon {
namespace {

// An all-clear loses its worth by the second.
constexpr std::int64_t kLookPeriodNs = 200 * kNsPerMs;
// A full disk may have room again long before the next bulletin comes.
constexpr std::int64_t kRetryNs = 5 * kNsPerSecond;

// A new bulletin is used once it is on disk, so that no crash takes a device back to the one before. A
// stalled disk must not keep withdrawn anchors in use, so it waits no longer than this.
constexpr std::int64_t kLongestWaitNs = 10 * kNsPerSecond;

template <typename T>
bool is_busy(const std::future<T>& work) {
  return work.valid() && work.wait_for(std::chrono::seconds(0)) != std::future_status::ready;
}

}  // namespace

BulletinFiles::BulletinFiles(const std::vector<std::filesystem::path>& dropped,
                             const std::filesystem::path& data, const std::filesystem::path& heads,
                             const link::Keyring& signers, device::Device& device, Note note)
    : device_(device),
      note_(std::move(note)),
      kept_{data / bulletin::kKeptFileName},
      heads_(read({.path = heads, .has_spare_room = true})),
      looking_(dropped.size()),
      lookers_(dropped.size()) {
  for (const std::filesystem::path& path : dropped) dropped_.push_back(read({path}));
  for (const File* file : {&kept_, &heads_}) remove_drafts_of(file->path);
  if (os::has_content(kept_.path)) kept_ = read(kept_);
  device_.bulletins().set_keyring(signers);
  device_.bulletins().set_present(gnss::gps_from_unix(static_cast<double>(std::time(nullptr))).seconds,
                                  false);
  offer_again();
  // The search for a first fix outlasts the write.
  device_.bulletins().hold_back();
  if (!device_.bulletins().has_signers()) return;
  writing_ = std::async(std::launch::async, [heads] {
    set_room_aside(heads, 0);
    return std::vector<File>();
  });
}

BulletinFiles::File BulletinFiles::read(File file) {
  file.content = file.error = "";
  try {
    // Reading one would wait for a writer, perhaps for ever.
    if (std::error_code ignored; std::filesystem::is_fifo(file.path, ignored))
      throw InputError(file.path.string() + " is a pipe, and a bulletin must be a file");
    file.content = os::read_file(file.path, bulletin::kMaxFileBytes);
  } catch (const InputError& error) {
    file.error = error.what();
  }
  return file;
}

void BulletinFiles::offer(File& file) {
  std::string complaint = file.error;
  file.waits_for_time = false;
  try {
    // The last of each kind counts. A kept file may start with items that were set aside.
    std::map<bulletin::Kind, bulletin::Shelf::Outcome> outcomes;
    for (const auto& outcome : device_.offer_bulletin(Bytes(file.content.begin(), file.content.end())))
      outcomes[outcome.label.kind] = outcome;
    for (const auto& [kind, outcome] : outcomes) {
      file.waits_for_time = bulletin::Shelf::is_by_date(outcome.verdict);
      if (const std::string why = why_refused(outcome); !why.empty()) throw InputError(why);
    }
  } catch (const InputError& error) {
    complaint = fmt::format("{} is not used: {}", file.path.string(), error.what());
  }
  if (std::exchange(file.complaint, complaint) != complaint && !complaint.empty()) note_(complaint);
}

void BulletinFiles::offer_again() {
  device_.recall_bulletins(Bytes(heads_.content.begin(), heads_.content.end()));
  offer(kept_);
  for (File& file : dropped_) offer(file);
}

void BulletinFiles::poll(std::int64_t now_ns) {
  const bool is_look_due = now_ns - looked_ns_ >= kLookPeriodNs;
  const bool is_retry_due = now_ns - retried_ns_ >= kRetryNs;
  if (is_look_due) looked_ns_ = now_ns;
  if (is_retry_due) retried_ns_ = now_ns;
  // Each file has a reader of its own, so that a stalled mount holds up no other.
  for (std::size_t k = 0; k < dropped_.size(); ++k) {
    File& file = dropped_[k];
    if (is_retry_due && file.waits_for_time) offer(file);
    if (is_busy(looking_[k])) continue;
    if (looking_[k].valid()) {
      if (File found = looking_[k].get(); found.content != file.content || found.error != file.error)
        offer(file = std::move(found));
    }
    if (is_look_due) looking_[k] = lookers_[k].run([file] { return read(file); });
  }
  keep(now_ns);
  if (!writing_.valid()) settled_ns_ = now_ns;
  if (!writing_.valid() || now_ns - settled_ns_ >= kLongestWaitNs) device_.bulletins().use_latest();
}

void BulletinFiles::keep(std::int64_t now_ns) {
  if (is_busy(writing_)) return;
  if (writing_.valid()) {
    const bool was_failing = std::exchange(retry_at_ns_, std::nullopt).has_value();
    for (const File& file : writing_.get()) {
      (file.path == kept_.path ? kept_ : heads_).is_unwritten = !file.error.empty();
      if (file.error.empty()) continue;
      if (!was_failing) note_(file.error + ". The bulletin is used all the same");
      retry_at_ns_ = now_ns + kRetryNs;
    }
  }
  const bulletin::Shelf& shelf = device_.bulletins();
  const bool is_new = std::exchange(kept_edition_, shelf.edition()) != shelf.edition();
  if (!is_new && !(retry_at_ns_ && now_ns >= *retry_at_ns_)) return;
  std::vector<File> changed;
  for (const auto& [file, bytes] :
       {std::pair(&heads_, shelf.lasting_heads()), {&kept_, shelf.lasting_items()}}) {
    const std::string content(bytes.begin(), bytes.end());
    if (std::exchange(file->content, content) != content || file->is_unwritten)
      changed.push_back({.path = file->path, .content = content, .has_spare_room = file->has_spare_room});
  }
  if (!changed.empty()) writing_ = std::async(std::launch::async, write, std::move(changed));
}

std::vector<BulletinFiles::File> BulletinFiles::write(std::vector<File> files) {
  for (File& file : files) {
    try {
      if (file.has_spare_room) {
        // Its name has the device's id, so it has no other writer.
        write_despite_full_disk(file.path, file.content, 0);
        set_room_aside(file.path, file.content.size());
      } else {
        os::replace_file(file.path, file.content);
      }
    } catch (const InputError& error) {
      file.error = error.what();
    }
  }
  return files;
}

}  // namespace canopy::daemon
