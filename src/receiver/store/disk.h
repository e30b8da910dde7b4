// The folder of files that a log lives in.
#pragma once

#include <string>

#include "base/types.h"

namespace canopy::store {

// A disk writes, tears and loses whole pages.
inline constexpr std::size_t kPageBytes = 4096;

class Disk {
 public:
  virtual ~Disk() = default;
  virtual std::vector<std::string> list() const = 0;
  // Empty if the file is gone. A part that the disk cannot read comes back as bytes that are no frame.
  virtual Bytes read(const std::string& name) const = 0;
  // Makes a new file, with a durable name, the one that write() and sync() act on. After a failure the
  // folder is as it was.
  virtual bool create(const std::string& name) = 0;
  virtual bool write(std::size_t offset, ByteView bytes) = 0;
  virtual bool sync() = 0;
  // Gives back that file's room past `size`, if the disk can.
  virtual void shorten(std::size_t /*size*/) {}
  virtual void remove(const std::string& name) = 0;
};

}  // namespace canopy::store
