#include "daemon/key_file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sodium.h>
#include <unistd.h>

#include "os/descriptor.h"
#include "os/file.h"

namespace canopy::daemon {

link::NetworkKey random_key() {
  if (::sodium_init() < 0) throw std::runtime_error("libsodium cannot start");
  link::NetworkKey key;
  ::randombytes_buf(key.data(), key.size());
  return key;
}

void write_key_file(const std::filesystem::path& file, const link::NetworkKey& key) {
  const std::string text = fmt::format("{:02x}\n", fmt::join(key, ""));
  const os::Descriptor out(::open(file.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  if (!out || ::write(out.get(), text.data(), text.size()) != std::ssize(text) || ::fsync(out.get()) != 0) {
    os::fail("cannot write the key to " + file.string());
  }
}

link::NetworkKey read_key_file(const std::filesystem::path& file) {
  const std::string text = os::read_file(file, 4096);
  constexpr const char* kSpaceAndByteOrderMark = " \t\r\n\xEF\xBB\xBF";
  link::NetworkKey key;
  std::size_t size = 0;
  if (::sodium_hex2bin(key.data(), key.size(), text.data(), text.size(), kSpaceAndByteOrderMark, &size,
                       nullptr) != 0 ||
      size != key.size()) {
    throw InputError(file.string() +
                     " does not hold a key of 64 hexadecimal digits. `canopy keygen` makes one");
  }
  return key;
}

}  // namespace canopy::daemon
