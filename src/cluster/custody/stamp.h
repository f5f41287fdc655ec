// A rank's folder has a *stamp*: its owner, and how often the rank has started or stopped. The
// roster has that count too. So a restored study can tell a folder that was put back with it from
// one that went on after the backup, whose longer ledger it would otherwise adopt.
#pragma once

#include "cluster/roster/roster.h"
#include "protocol/ledger/ledger.h"
#include "study/directory/origin.h"

namespace quorra::cluster {

// That of the rank's folder. Nothing if it cannot be read, and so may hold anything.
using ReadsLedger = std::function<std::optional<protocol::Ledger>()>;

// Throws UserError if the folder holds a history that this timeline does not descend from.
void check_stamp(const Roster& roster, const NodeSpec& rank, const ReadsLedger& read_ledger);

// Nothing if the stamp is missing or damaged.
std::optional<study::DataOwner> stamped_owner(const std::filesystem::path& folder);

enum class Occasion : uint8_t { kStart, kStop };

// For the process that has opened the folder. On a full disk the old stamp stays.
void renew_stamp(Roster& roster, const NodeSpec& rank, Occasion occasion);

}  // namespace quorra::cluster
