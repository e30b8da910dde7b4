// A shared library that only some options need, so that a device without them neither loads nor requires it.
#pragma once

#include <dlfcn.h>

#include <string>

#include "base/types.h"

namespace canopy::standalone {

// It is never unloaded.
class LoadedLibrary {
 public:
  LoadedLibrary(const char* file, const char* package)
      : file_(file), package_(package), handle_(::dlopen(file, RTLD_NOW | RTLD_LOCAL)) {}

  // Throws InputError.
  template <typename Function>
  Function* find(const char* name) const {
    void* const function = handle_ != nullptr ? ::dlsym(handle_, name) : nullptr;
    if (function == nullptr) throw InputError(file_ + " is not installed. Debian's package is " + package_);
    return reinterpret_cast<Function*>(function);
  }

 private:
  std::string file_;
  std::string package_;
  void* handle_;
};

}  // namespace canopy::standalone
