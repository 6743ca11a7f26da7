package lifecycle

const AbandonAfter = abandonAfter
