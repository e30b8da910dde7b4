// Whether the reader of a stream socket keeps up.
#pragma once

#include "os/descriptor.h"

namespace canopy::os {

// Whether anything written to `socket` has yet to be taken by its reader. Of a TCP reader on another machine,
// or in another network namespace, only what its kernel has not acknowledged can be seen.
bool has_unread_bytes(const Descriptor& socket);

// Otherwise the kernel goes on delivering old text after the socket is closed.
void discard_unsent_on_close(const Descriptor& socket);

}  // namespace canopy::os
