package hubapi

// AnsweredByHeader differs between the gateways that answer a pull's routes. By it a client can tell that it reaches several.
const AnsweredByHeader = "X-Granary-Answered-By"
