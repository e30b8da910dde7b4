#include "daemon/keys/record_keeper.h"

#include <fmt/core.h>

#include <utility>

#include "daemon/keys/record_text.h"
#include "daemon/keys/spare_room.h"
#include "os/file.h"

namespace canopy::daemon {
namespace {

namespace fs = std::filesystem;

// About a minute's. A list may take megabytes, and the disk may be full.
constexpr unsigned kWritesPerRetry = 30;

// The second copy may have been named by a slip. Zeros are what a crash leaves of a file, and nobody's data.
void require_no_other_use(const fs::path& file) {
  if (file.extension() != ".revision" && os::has_content(file) &&
      os::read_file(file, kMaxRecordBytes).find_first_not_of('\0') != std::string::npos)
    os::require_replaceable(file, kRecordMark, "a record");
}

}  // namespace

std::string content_or_nothing(const fs::path& file, std::size_t max_bytes) {
  try {
    return os::has_content(file) ? os::read_file(file, max_bytes) : "";
  } catch (const InputError&) {
    return {};
  }
}

RecordKeeper::RecordKeeper(DeviceId id, Files files, Note note)
    : id_(id), files_(std::move(files)), note_(std::move(note)) {}

RecordKeeper::~RecordKeeper() {
  try {
    if (record_ != ListRecord{}) write(record_, writing_.valid() ? writing_.get() : written_, extras_);
  } catch (const std::exception& error) {
    note_(error.what());
  }
}

std::string RecordKeeper::read(std::span<const Authority> authorities) {
  authorities_.assign(authorities.begin(), authorities.end());
  std::vector<std::string> damage;
  for (std::size_t k = 0; k < files_.size(); ++k) {
    if (!os::has_content(files_[k])) continue;
    try {
      written_.copies[k] = parse_record(os::read_file(files_[k], kMaxRecordBytes), authorities_);
      record_.merge(written_.copies[k]);
    } catch (const InputError& error) {
      damage.push_back(fmt::format("{}: {}", files_[k].string(), error.what()));
    }
  }
  if (damage.empty()) return {};
  if (record_ == ListRecord{})
    return damage.back() + ". Check that the member list is the latest, delete it, and restart the daemon";
  note_(damage.back() + ". The other copy of the record is used");
  return {};
}

// The file may be damaged, or a backup that was copied there. Where it has no order with the record, it keeps
// its own account, or daemons that share it would write it by turns.
void RecordKeeper::write_copy(std::size_t k, const ListRecord& record, Written& written) const {
  const fs::path& file = files_[k];
  const std::string found = content_or_nothing(file, kMaxRecordBytes);
  if (found.empty() || found != written.texts[k] || record != written.copies[k]) {
    ListRecord both;
    try {
      if (found.starts_with('{')) both = parse_record(found, authorities_);
    } catch (const InputError&) {
      if (written.copies[k] == ListRecord{}) require_no_other_use(file);
    }
    if (!found.starts_with('{') && written.copies[k] == ListRecord{}) require_no_other_use(file);
    both.merge(record);
    std::string text = record_text(both);
    std::error_code shown_by_the_write;
    if (k == 1) fs::create_directories(file.parent_path(), shown_by_the_write);
    if (text != found) write_despite_full_disk(file, text, id_);
    written.copies[k] = std::move(both);
    written.texts[k] = std::move(text);
  }
  set_room_aside(file, written.texts[k].size());
}

RecordKeeper::Written RecordKeeper::write(const ListRecord& record, Written written,
                                          const Extras& extras) const {
  for (std::size_t k = 0; k < files_.size(); ++k) {
    try {
      write_copy(k, record, written);
      written.errors[k].clear();
    } catch (const InputError& error) {
      written.errors[k] = error.what();
    }
  }
  for (const auto& [file, content] : extras) {
    try {
      if (content_or_nothing(file, content->size()) != *content) replace_private_file(file, *content, id_);
    } catch (const InputError&) {
      written.failed[file] = content;  // each lies beside a copy of the record, whose failure is reported
    }
  }
  return written;
}

std::string RecordKeeper::Written::warning() const {
  if (errors[1].empty()) return {};  // the status says so if the data folder fails
  return errors[1] + (errors[0].empty()
                          ? ". The record of revocations has one copy only: give --key-record a writable file"
                          : ". Neither copy of the record of revocations can be written, so keep the latest "
                            "member list in place until one can");
}

// False while the write is still under way.
bool RecordKeeper::finish_write() {
  if (!writing_.valid()) return true;
  if (writing_.wait_for(std::chrono::seconds(0)) != std::future_status::ready) return false;
  written_ = writing_.get();
  if (const std::string warning = written_.warning();
      std::exchange(warned_, warning) != warning && !warning.empty())
    note_(warning);
  for (std::size_t k = 0; k < files_.size(); ++k) {
    if (!written_.errors[k].empty() || written_.copies[k] == record_) continue;
    const ListRecord before = record_;
    record_.merge(written_.copies[k]);
    has_merged_ = has_merged_ || record_ != before;
  }
  return true;
}

void RecordKeeper::keep() {
  is_due_ = !finish_write();
  if (is_due_ || record_ == ListRecord{}) return;
  std::erase_if(written_.failed, [&](const auto& entry) { return extras_.contains(entry.first); });
  if (++writes_ % kWritesPerRetry == 0) extras_.merge(std::exchange(written_.failed, {}));
  writing_ = writer_.run(
      std::bind_front(&RecordKeeper::write, this, record_, std::move(written_), std::exchange(extras_, {})));
}

void RecordKeeper::keep_beside(const fs::path& file, std::shared_ptr<const std::string> content) {
  extras_[file] = std::move(content);
}

bool RecordKeeper::poll() {
  if (finish_write() && is_due_) keep();
  return std::exchange(has_merged_, false);
}

void RecordKeeper::wait() const {
  if (writing_.valid()) writing_.wait();
}

}  // namespace canopy::daemon
