#pragma once

#include "api/service/route_context.h"

namespace quorra::api {

void get_model(RouteContext& context, const CallPtr& call);
void post_models(RouteContext& context, const CallPtr& call);

}  // namespace quorra::api
