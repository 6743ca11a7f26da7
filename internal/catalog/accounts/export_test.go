package accounts

const MaxApprovals, MaxUserApprovals = maxApprovals, maxUserApprovals
