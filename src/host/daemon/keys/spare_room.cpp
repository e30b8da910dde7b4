#include "daemon/keys/spare_room.h"

#include <fcntl.h>
#include <unistd.h>

#include <cstdio>

#include "daemon/keys/drafts.h"
#include "os/file.h"

namespace canopy::daemon {
namespace {

namespace fs = std::filesystem;

constexpr mode_t kOwnerAlone = 0600;

fs::path spare_of(const fs::path& file) { return behind_link(file).string() + ".spare"; }

}  // namespace

void replace_private_file(const fs::path& file, std::string_view content, DeviceId writer) {
  Drafts drafts;
  drafts.add(file, content, kOwnerAlone, Drafts::Sync::kYes, std::to_string(writer));
  drafts.commit();
}

void set_room_aside(const fs::path& file, std::size_t bytes) {
  constexpr std::size_t kGrowthBytes = 32 << 10;  // about 2,000 revocations
  const os::Descriptor out(
      ::open(spare_of(file).c_str(), O_WRONLY | O_CREAT | O_CLOEXEC | O_NOFOLLOW | O_NONBLOCK, kOwnerAlone));
  // A new term adds a second list's summary.
  const auto wanted = static_cast<off_t>(2 * bytes + kGrowthBytes);
  if (out && ::lseek(out.get(), 0, SEEK_END) < wanted) ::posix_fallocate(out.get(), 0, wanted);
}

// The file and its spare change places, so the next version finds blocks too.
void write_despite_full_disk(const fs::path& file, std::string_view text, DeviceId writer) {
  try {
    replace_private_file(file, text, writer);
  } catch (const InputError&) {
    const fs::path target = behind_link(file);
    const fs::path spare = spare_of(file);
    const os::Descriptor out(::open(spare.c_str(), O_WRONLY | O_CLOEXEC | O_NOFOLLOW | O_NONBLOCK));
    std::error_code error;
    if (!out || fs::is_other(target, error) ||
        ::write(out.get(), text.data(), text.size()) != std::ssize(text) ||
        ::ftruncate(out.get(), std::ssize(text)) != 0 || ::fsync(out.get()) != 0)
      throw;
    const bool is_exchanged =
        ::renameat2(AT_FDCWD, spare.c_str(), AT_FDCWD, target.c_str(), RENAME_EXCHANGE) == 0;
    if (is_exchanged ? !os::sync_name(target) : !os::rename_durably(spare, target)) throw;
  }
}

}  // namespace canopy::daemon
