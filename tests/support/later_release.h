// Stands in for a later release, whose datagrams hold more than this one knows of.
#pragma once

#include "link/identity/sealer.h"
#include "link/sections.h"

namespace canopy::testing {

// The datagram with an unknown section before and after its own. `sender` has its sender's keys.
inline Bytes with_unknown_sections(link::Sealer& sender, DeviceId to, ByteView datagram) {
  const std::optional<link::Opened> opened = sender.read(to, datagram);
  if (!opened) throw std::logic_error("the sender cannot read its own datagram");
  Bytes body;
  link::put_section(body, link::SectionType::kNeverAssigned, Bytes(20, 0xFF));
  if (opened->message)
    ByteWriter(body).put_bytes(link::encode_message(*opened->message, opened->header.second));
  link::put_section(body, link::SectionType::kNeverAssigned, {});
  return sender.seal(to, opened->header, body);
}

}  // namespace canopy::testing
