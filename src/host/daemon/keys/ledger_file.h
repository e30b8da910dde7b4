// A ledger as a file, with copies of its key that only their owners can read. All of these throw InputError.
#pragma once

#include <filesystem>
#include <string>

#include "link/identity/ledger.h"

namespace canopy::daemon {

// It lies beside the member list.
inline constexpr const char* kLedgerName = "ledger";
inline constexpr std::string_view kLedgerMagic = "CNPYLED1";
inline constexpr std::size_t kMaxLedgerFileBytes = link::kMaxLedgerBytes + (40 << 20);

std::string ledger_text(const link::HeldLedger& held, std::span<const link::DeviceKey> readers);
// It has its key if the file has a copy for one of `keys`.
link::HeldLedger parse_ledger(std::string_view text, const std::filesystem::path& file,
                              std::span<const link::DeviceKey> keys = {});
link::HeldLedger read_ledger(const std::filesystem::path& file, std::span<const link::DeviceKey> keys = {});

}  // namespace canopy::daemon
