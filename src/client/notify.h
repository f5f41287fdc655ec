#pragma once

#include "study/finish_notice.h"

namespace quorra::client {

// This process's answer for FinishNotice::spare_ranks.
uint32_t spare_ranks();

// `target` is the value of kNotifyVariable, which also gives the key. Failure is ignored.
void notify_launcher(const std::string& target, study::FinishNotice notice);

}  // namespace quorra::client
